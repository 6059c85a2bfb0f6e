#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
enum{N=500}; static double at[N],done[N][3]; static int first[N],copies,direct,files[8]; static volatile int spin;
static void pin(int a,int b){cpu_set_t s;CPU_ZERO(&s);for(;a<=b;a++)CPU_SET(a,&s);sched_setaffinity(0,sizeof s,&s);}
static void*spinner(void*p){long c=(long)p;pin(c,c);struct sched_param z={0};if(c<4)sched_setscheduler(0,SCHED_IDLE,&z);while(spin)getppid();return 0;}
static void*logger(void*p){long me=(long)p;pin(0,3);prctl(PR_SET_TIMERSLACK,1);char*b=aligned_alloc(4096,4096);memset(b,1,4096);int f=files[me];fcntl(f,F_SETFL,direct?O_DIRECT:0);long o=0;
 for(int i=0;i<N;){int r=(me-first[i]+8)%8;if(r>=copies){i++;continue;}double w=at[i]-now();if(w>0)usleep(w);double t=now();
  if(pwrite(f,b,direct?4096:1024,o)<0||fdatasync(f))abort();o+=4096;double e=now();
  do{r=(me-first[i]+8)%8;if(r<copies)done[i][r]=e-at[i];i++;}while(i<N&&at[i]<=t);}return 0;}
static int up(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
static void run(char*name,int c,int d,int irq,int idle){copies=c;direct=d;spin=1;pthread_t s[32],t[8];int n=0;
 for(long i=0;i<32;i++)if(i<4?idle:irq)pthread_create(s+n++,0,spinner,(void*)i);
 double a=now()+2e4;for(int i=0;i<N;i++)at[i]=a-=log(1-drand48())*870,first[i]=rand()%8;
 for(long i=0;i<8;i++)pthread_create(t+i,0,logger,(void*)i);for(int i=0;i<8;i++)pthread_join(t[i],0);spin=0;while(n)pthread_join(s[--n],0);
 static double v[N];for(int i=0;i<N;i++)qsort(done[i],c,8,up),v[i]=done[i][c>1];qsort(v,N,8,up);printf("%s=%.0f/%.0f ",name,v[N/2],v[N*9/10]);}
int main(){static char z[4096];for(int i=0;i<8;i++){files[i]=open("/tmp",O_TMPFILE|O_RDWR,0600);for(int k=0;k<N;k++)if(write(files[i],z,4096)<0)abort();}sync();
 run("one",1,0,0,0);run("3",3,0,0,0);run("3busy",3,0,1,0);run("3awake",3,0,1,1);run("3dir",3,1,1,1);run("2awake",2,0,1,1);run("1awake",1,0,1,1);run("1dir",1,1,1,1);puts("");}
