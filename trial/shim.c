// Replaces the flush of a log that is in /dev/shm, by X. b: a real one that nobody waits for   s: a sleep, and no disk
// i: a real one, on the disk's interrupt CPU   y: a direct one, for which the thread spins
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fd,dfd;static long at;static char*buf;static sem_t go;static aio_context_t cx;
static void real(){at=(at+1024)%(1<<20);if(pwrite(fd,buf,1024,at)<0)abort();syscall(SYS_fdatasync,fd);}
static void*bg(void*a){for(;;){sem_wait(&go);while(!sem_trywait(&go));real();}}
int fdatasync(int file){static __thread int mode;
 if(!mode){char n[40];prctl(PR_GET_NAME,n);mode=strcmp(n,"store-log")?'-':*getenv("X");
  if(mode!='-'){sprintf(n,"/var/tmp/shim%d",getpid());fd=open(n,O_RDWR|O_CREAT,0600);dfd=open(n,O_RDWR|O_DIRECT);unlink(n);buf=aligned_alloc(4096,4096);memset(buf,7,4096);
   for(int k=0;k<256;k++)if(write(fd,buf,4096)<0)abort();fsync(fd);posix_fadvise(fd,0,0,POSIX_FADV_DONTNEED);
   pthread_t t;if(mode=='b')pthread_create(&t,0,bg,0);if(mode=='y')syscall(SYS_io_setup,1,&cx);
   if(mode=='i'){cpu_set_t s;CPU_ZERO(&s);CPU_SET(31,&s);sched_setaffinity(0,sizeof s,&s);}}}
 if(mode=='b')sem_post(&go);if(mode=='s')usleep(400);if(mode=='i')real();
 if(mode=='y'){at=(at+1024)%(1<<20);struct iocb c={.aio_lio_opcode=IOCB_CMD_PWRITE,.aio_fildes=dfd,.aio_buf=(long)buf,.aio_nbytes=4096,.aio_offset=at&~4095L,.aio_rw_flags=RWF_DSYNC},*p=&c;struct io_event e;volatile unsigned*r=(unsigned*)cx;
  if(syscall(SYS_io_submit,cx,1,&p)!=1)abort();while(r[2]==r[3])sched_yield();syscall(SYS_io_getevents,cx,1,1,&e,0);}
 return syscall(SYS_fdatasync,file);}
