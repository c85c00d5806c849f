#!/usr/bin/env python3
"""an.py SKIP_MS FILES...: entries' ways"""
import sys,bisect
from collections import defaultdict,Counter
ev=defaultdict(list)
for f in sys.argv[2:]:
    for l in open(f,errors='replace'):
        if l.startswith('@x') and l[-1]=='\n':
            w=l.split()
            try: ev[w[0][2:]].append((int(w[1])/1000,*map(int,w[6:])))
            except ValueError: pass
for v in ev.values(): v.sort()
def q(v,ps=(.01,.1,.5,.9,.99)):
    v=sorted(v)
    return ' '.join('%5.0f'%v[min(len(v)-1,int(p*len(v)))] for p in ps)+' n=%d'%len(v) if v else '-'
cut={}
for t,me,r,n,rank,wi in ev['cut']: cut.setdefault(r,(t,me,n,rank,wi/1000))
big=max(c[2] for c in cut.values())
full=[r for r in sorted(cut) if cut[r][2]>big*.7]
t0=cut[full[0]][0]+float(sys.argv[1]); 
R=[r for r in range(full[0]+2,full[-1]-3) if r in cut and r-1 in cut and cut[r][0]>t0]; RS=set(R)
view=defaultdict(list); trip={}
for e in ev['round']: view[e[1]].append(e)
voters=set(view)
for e in ev['fed']:
    view[e[1]].append(e); trip[e[1]]=e[6]/1000
def cls(s): return 'voter' if s in voters and s not in trip else 'fibre' if trip.get(s,0)<45 else 'cell' if trip[s]<140 else 'thin'
P=print
P('rounds',len(R),'period',q([cut[r][0]-cut[r-1][0] for r in R]),'standins',sum(cut[r][3]>0 for r in R))
for i,n in enumerate('starts_in period linger to_agree work crowding'.split()): P('%-9s'%n,q([e[4+i]/1000 for e in ev['round'] if e[2] in RS]))
P('from the cut of the round that they lead to:')
P('last view V',q([e[0]-cut[e[2]+1][0] for e in ev['round'] if e[2]+1 in RS]))
P('last view F',q([e[0]-cut[e[2]+1][0] for e in ev['fed'] if e[2]+1 in RS and cls(e[1])=='fibre']))
P('wave starts',q([e[0]+e[4]/1000-cut[e[2]+1][0] for e in ev['round'] if e[2]+1 in RS]))
P('view V     ',q([e[0]-cut[e[2]][0] for e in ev['round'] if e[2] in RS]))
P('view F     ',q([e[0]-cut[e[2]][0] for e in ev['fed'] if e[2] in RS and cls(e[1])=='fibre']))
ct=sorted((c[0],r) for r,c in cut.items()); cts=[c[0] for c in ct]
P('draft F    ',q([e[0]-cts[bisect.bisect(cts,e[0])-1] for e in ev['draft'] if e[0]>t0 and cls(e[1])=='fibre']))
ripe=[e for e in ev['ripe'] if e[2] in RS]
P('most       ',q([e[0]-e[4]/1000-cut[e[2]][0] for e in ripe]));P('ripe       ',q([e[0]-cut[e[2]][0] for e in ripe]))
P('missing    ',q([len(e)-5 for e in ripe]),'awaited',q([e[3] for e in ripe],(.5,)))
P('relays/round',len([e for e in ev['relay'] if e[2] in RS])/len(R)/len(voters))
first=lambda n:{(e[2],e[3]):e for e in reversed(ev[n])}
got,sent,heard=first('got'),first('sent'),first('heard')
signs=defaultdict(list)
for t,me,seq in ev['sign']: signs[me].append((t,seq))
rows=defaultdict(lambda:defaultdict(list)); why=defaultdict(Counter); who=Counter(); lat=defaultdict(list); slow=[]
for s,L in signs.items():
    V=view[s]; c=cls(s); seqs=[e[3] for e in V]; vt=[e[0] for e in V]
    for i,(t,seq) in enumerate(L):
        k=bisect.bisect_left(seqs,seq)
        if k>=len(V) or i==0: continue
        ack=V[k]; r=ack[2]
        j=bisect.bisect(cts,t)
        if j>=len(ct) or ct[j][1] not in RS or r not in cut: continue
        nxt=ct[j]
        x=L[i-1][0]+(s*7.3+i*3.1)%10
        d=rows[c]; d['gap'].append(t-L[i-1][0]); d['sign>ack'].append(ack[0]-t)
        g,w,h=got.get((s,seq)),sent.get((s,seq)),heard.get((s,seq))
        miss=r>nxt[1] and c!='thin'
        rel=lambda e:e[0]-nxt[0] if e else None
        tag='ok' if not miss else 'late sign' if t-nxt[0]>-40 and c!='cell' else 'got late' if g and rel(g)>-40 else 'held' if g and (not w or rel(w)>0) else 'sent late' if w and rel(w)>-40 else 'relay'
        why[c][tag]+=1
        if miss: who[(c,s,g[1] if g else -1)]+=1
        while x<t: lat[c].append((ack[0]-x,tag,t-L[i-1][0],r)); x+=10
        d['sign'].append(t-nxt[0]); d['lag'].append((2*nxt[1]+4-seq)//2)
        for n,e in(('got',g),('sent',w),('heard',h)):
            if e and not miss:d[n].append(rel(e))
for c in('voter','fibre','cell'):
    if c not in rows: continue
    P('==',c,len([s for s in signs if cls(s)==c]),dict(why[c]))
    for n,v in rows[c].items(): P(' %-9s'%n,q(v))
    L=sorted(lat[c]); P(' ACK      ',q([x[0] for x in L],(.5,.9,.97,.99,.997)))
    T=L[-len(L)//100:]; P(' top1%',dict(Counter(x[1] for x in T)),'gap',q([x[2] for x in T],(.1,.5,.9)),'rounds',Counter(x[3] for x in T).most_common(4))
P(who.most_common(8))
