import sys, collections, bisect
ev=collections.defaultdict(dict); dup=set(); saves=collections.defaultdict(list); fl={}; nw=[]; byshard=collections.defaultdict(set)
cnt=collections.Counter(); posted=collections.defaultdict(list); sent=collections.defaultdict(list)
for l in open(sys.argv[1]):
    i,s,t,a,b=l.split(); i=int(i);t=int(t);a=int(a);b=int(b)
    if s=='save':
        if i>1: saves[a].append((t,i-1,b)); byshard[a&0xffffffff].add(a>>32)
        cnt[s]+=1
    elif s=='flushed': fl[a,b]=t
    elif s=='notewait': nw.append(a)
    elif s=='noteposted': posted[a].append(t)
    elif s=='notesent': sent[a].append(t)
    elif s=='stamp': cnt[s]+=1
    else:
        if s in ev[i]: dup.add(i)
        ev[i][s]=(t,a,b)
for v in saves.values(): v.sort()
def q(v,p): return v[min(len(v)-1,int(len(v)*p))]/1e3
def table(name,rows,keys,late):
    if not rows: return
    L=[r for r in rows if r['all']>late]
    print(f"{name}: n={len(rows)} over {late/1e3:.0f}us: {100*len(L)/len(rows):.2f}%      p50 p90 p99 mean | mean of those")
    for k in keys:
        v=sorted(r[k] for r in rows if k in r); w=[r[k] for r in L if k in r]
        if v: print(f"  {k:22}{q(v,.5):6.0f}{q(v,.9):6.0f}{q(v,.99):6.0f}{sum(v)/len(v)/1e3:6.0f} |{sum(w)/max(1,len(w))/1e3:6.0f}")
W,R,C=[],[],[]
for i,e in ev.items():
    if i in dup or not all(k in e for k in('made','end','handler','answered','posted')): continue
    T={k:v[0] for k,v in e.items()}; _,isw,size=e['made']
    chain=['made','posted','lane','arrived','handler']+(['taken','committed'] if isw else [])+['answered','read','end']
    if isw and 'committed' not in T: continue
    r={f'{a}>{b}':T[b]-T[a] for a,b in zip(chain,chain[1:])}; r['all']=T['end']-T['made']; r['size']=size
    if isw:
        sh=e['taken'][1]; ld=e['arrived'][1]; v=saves[ld<<32|sh]; j=bisect.bisect_left(v,(T['taken'],))
        if j<len(v):
            t0,idx,n=v[j]; r[' taken>leader save']=t0-T['taken']; ends=[]
            for h in byshard[sh]:
                u=saves[h<<32|sh]; k=bisect.bisect_left(u,(t0,))
                while k<len(u) and u[k][1]<idx: k+=1
                if k<len(u):
                    f=next((fl[h<<32|sh,m] for m in range(u[k][2],u[k][2]+9) if (h<<32|sh,m) in fl),None)
                    if f:
                        ends.append(f); r[' log wait+flush']=f-u[k][0]
                        if h!=ld: r[' >follower save']=u[k][0]-t0
            if len(ends)==3: r[' save>last flush']=max(ends)-t0; r[' save>2nd flush']=sorted(ends)[1]-t0; r[' last flush>commit']=T['committed']-max(ends)
        r[' lane>arr small' if size<=622 else ' lane>arr <=2488' if size<=2488 else ' lane>arr large']=r['lane>arrived']
    (W if isw else C if size>600 else R).append(r)
ks=lambda rows:list(dict.fromkeys(k for r in rows[:500] for k in r if k!='size'))
table('write',W,ks(W),2e6)
for n,rows in ('read',R),('compute',C):
    v=sorted(r['all'] for r in rows)
    if v: table(n,rows,ks(rows),v[int(len(v)*.99)])
nw.sort(); d=sorted(b-a for h in posted for a,b in zip(sorted(posted[h]),sorted(sent[h])) if len(posted[h])==len(sent[h]))
print('note in socket',q(nw,.5),q(nw,.9),'note waits for lane',d and (q(d,.5),q(d,.9)),'notes/write',len(nw)/len(W),cnt)
