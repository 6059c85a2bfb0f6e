import struct,glob,sys,collections,statistics as st,array
names=sys.argv[1].split(','); K=len(names); W=512
P=collections.defaultdict(lambda: collections.defaultdict(lambda:[0]*W))
for f in glob.glob('/dev/shm/variants/*'):
    pid=f.split('/')[-1].split('-')[0]; a=array.array('Q',open(f,'rb').read())
    for r in range(0,len(a),W):
        if a[r]:
            x=P[pid][a[r]]; x[:]=map(sum,zip(x,a[r:r+W]))
for pid,R in P.items():
    busy=lambda x:x[1]+x[2]+x[3]
    med=st.median(x[7] for x in R.values() if x[7]>1000) if any(x[7]>1000 for x in R.values()) else 0
    if not med: continue
    S=sorted(s for s,x in R.items() if x[7]>med*.4)[40:-3]
    print('pid',pid,'slots',len(S))
    n=lambda x:x[6] or sum(x[16:]) or 1
    for k in range(K):
        own=[s for s in S if s%K==k and s-k in R]; X=[sum(c) for c in zip(*(R[s] for s in own))]
        if not X: continue
        d=[100*(busy(R[s])/n(R[s]))/st.mean(busy(R[t])/n(R[t]) for t in range(s-k,s-k+K) if t in R)-100 for s in own]
        tot=sum(X[1:6]); o=f'{names[k]:>6} cpu {100*X[1]/tot:.1f}+{100*(X[2]+X[3])/tot:.1f} us/call {busy(X)/n(X)/1e3:.2f} rel {st.median(d):+.2f}±{st.stdev(d)/len(d)**.5:.2f} sends {X[7]/n(X):.3f} take {100*X[8]/n(X):.2f} stall {100*X[5]/tot:.2f}'
        H=X[16:];N=sum(H)
        if N:
            def q(p):
                c=0
                for i,h in enumerate(H):
                    c+=h
                    if c>=p*N: return round(16*(i+1-(c-p*N)/h))
            o+=f' | p50 {q(.5)} p90 {q(.9)} p97 {q(.97)} p99 {q(.99)} >1.5ms {100*sum(H[94:])/N:.2f} >2ms {100*sum(H[125:])/N:.3f}'
        print(o)
