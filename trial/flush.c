// flush DIR SERVERS RATE SECONDS MODE...: each server's polling thread has RATE batches a second to save.
// t: a thread, pwrite and fdatasync   d: a thread, O_DIRECT and RWF_DSYNC   a: the poller submits and reaps, by AIO
// e: the poller submits, and a thread reaps   s: a thread submits, and the poller reaps   u: as a, by io_uring
// f: as y, by pwrite and an asynchronous fdatasync   y: a thread submits and spins   i: as t, on the disk's interrupt CPU  n: as a, but with no flush   0: nothing
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
typedef struct{int i,fd,dfd;char*buf;long at;_Atomic int go;_Atomic long done;aio_context_t cx;char pad[128];}S;
static S ss[16];static char mode;static double rate,secs;static _Atomic int stop,nl,ns,stalls;static long lat[1<<20],sub[1<<20];static int irq=31;
static void pin(int a,int b,int c){cpu_set_t s;CPU_ZERO(&s);for(;a<b;a++)CPU_SET(a,&s);if(c>=0)CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
static void submit(S*s){struct iocb c={.aio_lio_opcode=IOCB_CMD_PWRITE,.aio_fildes=s->dfd,.aio_buf=(long)s->buf,.aio_nbytes=4096,.aio_offset=s->at&~4095L,.aio_rw_flags=mode=='n'?0:RWF_DSYNC},*p=&c;if(mode=='f'){if(pwrite(s->fd,s->buf,4096,s->at&~4095L)<0)abort();c=(struct iocb){.aio_lio_opcode=IOCB_CMD_FDSYNC,.aio_fildes=s->fd};}if(syscall(SYS_io_submit,s->cx,1,&p)!=1)abort();}
static int reap(S*s,long ms){struct io_event e;struct timespec t={0,ms*1000000};int n=syscall(SYS_io_getevents,s->cx,1,1,&e,&t);if(n==1&&e.res<0)abort();return n==1;}
static void*logt(void*a){S*s=a;pin(0,mode=='i'?0:3,irq);while(!stop){
 if(mode=='e'){if(reap(s,20))s->done=now();continue;}
 if(!atomic_exchange(&s->go,0)){syscall(SYS_futex,&s->go,FUTEX_WAIT_PRIVATE,0,0);continue;}
 if(stop)break;
 if(mode=='s'){submit(s);continue;}
 if(mode=='y'||mode=='f'){volatile unsigned*ring=(unsigned*)s->cx;submit(s);while(ring[2]==ring[3])sched_yield();reap(s,0);s->done=now();continue;}
 if(mode=='d'){struct iovec v={s->buf,4096};if(pwritev2(s->dfd,&v,1,s->at&~4095L,RWF_DSYNC)!=4096)abort();}
 else if(pwrite(s->fd,s->buf,4096,s->at&~4095L)!=4096||fdatasync(s->fd))abort();
 s->done=now();}return 0;}
static void*poller(void*a){S*s=a;pin(3+s->i,4+s->i,-1);unsigned short x[3]={s->i/3,7,9};
 struct io_uring_params p={.flags=IORING_SETUP_COOP_TASKRUN|IORING_SETUP_TASKRUN_FLAG};int r=-1;char*q=0;struct io_uring_sqe*e=0;
 if(mode=='u'){r=syscall(SYS_io_uring_setup,1,&p);q=mmap(0,4096,3,MAP_SHARED,r,0);e=mmap(0,64,3,MAP_SHARED,r,IORING_OFF_SQES);}
#define U(o) (*(_Atomic unsigned*)(q+p.o))
 long t=now(),next=t/20000000*20000000+20000000,end=t+secs*1e9,began=0,last=t;
 while((t=now())<end||began){if(t-last>200000)stalls++;last=t;
  if(began){volatile unsigned*ring=(unsigned*)s->cx;
   if(strchr("asn",mode)&&ring[2]!=ring[3]&&reap(s,0))s->done=now();
   if(mode=='u'){if(U(sq_off.flags)&IORING_SQ_TASKRUN)syscall(SYS_io_uring_enter,r,0,0,1,0,0);if(U(cq_off.head)!=U(cq_off.tail)){U(cq_off.head)++;s->done=now();}}
   if(s->done){lat[nl++]=s->done-began;began=s->done=0;}}
  else if(t>=next&&mode!='0'){next+=-log(1-erand48(x))/rate*1e9;began=t;s->at=(s->at+1024)%(4<<20);
   if(strchr("aen",mode))submit(s);
   else if(mode=='u'){*e=(struct io_uring_sqe){.opcode=IORING_OP_WRITE,.fd=s->dfd,.addr=(long)s->buf,.len=4096,.off=s->at&~4095L,.rw_flags=RWF_DSYNC};U(sq_off.tail)++;syscall(SYS_io_uring_enter,r,1,0,0,0,0);}
   else{s->go=1;syscall(SYS_futex,&s->go,FUTEX_WAKE_PRIVATE,1);}
   sub[ns++]=now()-t;}}
 if(r>=0)close(r);return 0;}
static void*spin(void*a){pin((long)a,(long)a+1,-1);long last=now(),t;while(!stop){t=now();if(t-last>200000)stalls++;last=t;}return 0;}
static int cmp(const void*a,const void*b){return *(long*)a<*(long*)b?-1:1;}
int main(int c,char**v){int n=atoi(v[2]),others=getenv("SPIN")?atoi(getenv("SPIN")):0;rate=atof(v[3]);secs=atof(v[4]);if(getenv("IRQ"))irq=atoi(getenv("IRQ"));
 for(int i=0;i<n;i++){S*s=ss+i;char f[200];sprintf(f,"%s/flush%d",v[1],i);s->i=i;s->fd=open(f,O_RDWR|O_CREAT,0600);s->dfd=open(f,O_RDWR|O_DIRECT);unlink(f);s->buf=aligned_alloc(4096,4096);memset(s->buf,7,4096);
  for(int k=0;k<1024;k++)if(write(s->fd,s->buf,4096)<0)abort();fsync(s->fd);syscall(SYS_io_setup,1,&s->cx);}
 for(char*m=v[5];(mode=*m);m++){pthread_t p[16],l[16],o[32];stop=nl=ns=stalls=0;
  for(long i=3+n;i<others;i++)pthread_create(o+i,0,spin,(void*)i);
  for(int i=0;i<n;i++){ss[i].go=ss[i].done=0;posix_fadvise(ss[i].fd,0,0,POSIX_FADV_DONTNEED);pthread_create(l+i,0,logt,ss+i);}
  for(int i=0;i<n;i++)pthread_create(p+i,0,poller,ss+i);
  for(int i=0;i<n;i++)pthread_join(p[i],0);stop=1;for(int i=0;i<n;i++){ss[i].go=1;syscall(SYS_futex,&ss[i].go,FUTEX_WAKE_PRIVATE,1);pthread_join(l[i],0);}
  for(long i=3+n;i<others;i++)pthread_join(o[i],0);
  qsort(lat,nl,8,cmp);qsort(sub,ns,8,cmp);printf("%c %ld/%ld/%ld s%ld/%ld x%d\n",mode,lat[nl/2]/1000,lat[nl*9/10]/1000,lat[nl*99/100]/1000,sub[ns/2]/1000,sub[ns*99/100]/1000,stalls);}}
