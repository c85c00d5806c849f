import sys,io,contextlib
with contextlib.redirect_stdout(io.StringIO()): exec(open('scripts/trial/ways.py').read())
shown={}
for s,V in view.items():
    for e in V: shown[s,e[2]]=e[3]
C=Counter(); D=defaultdict(list); late=defaultdict(lambda:[0,0])
st={(e[1],e[2]+1):e[0]+e[4]/1000 for e in ev['round']}
for (s,seq),w in sent.items():
    j=bisect.bisect(cts,w[0]-25)
    if j>=len(ct): continue
    t,r=ct[j]
    if r not in RS or (s,r) not in shown or cls(s)=='thin': continue
    g=w[1]; gs=[x[0] for x in signs[g] if x[1]==2*r+4]
    ok=shown[s,r]>=seq
    b=int((got[s,seq][0]-st.get((g,r),0))//5*5); late[max(b,-10)][ok]+=1
    if ok: continue
    gin=shown.get((g,r),0)==2*r+4; gh=heard.get((g,2*r+4))
    k=('gw in' if gin else 'gw out', 'gw heard before' if gh and gh[0]<t else 'gw gleaned/late','with own' if gs and abs(gs[0]-w[0])<2 else 'apart')
    C[k]+=1; h=heard.get((s,seq)); D[k].append(h[0]-t if h else 999)
for k,v in C.most_common(): print(k,v,q(D[k]))
print('got - wave start at gateway: [missed, made]',sorted(late.items()))
print('cert at follower - wave start at gw', q([e[0]-st[got[e[1],e[3]][1],e[2]+1] for e in ev['fed'] if e[2] in RS and cls(e[1])=='fibre' and (e[1],e[3]) in got and (got[e[1],e[3]][1],e[2]+1) in st],(.1,.5,.9,.97,.99,.997)))
print('believed wave - true', q([e[0]+e[4]/1000-st[got[e[1],e[3]][1],e[2]+1] for e in ev['fed'] if e[2] in RS and cls(e[1])=='fibre' and (e[1],e[3]) in got and (got[e[1],e[3]][1],e[2]+1) in st],(.01,.1,.5,.9,.97,.99)))
print('trip',q([t for s,t in trip.items() if t<45]))
for c in 'fibre','cell': print(c,'sign>got',q([got[s,x][0]-t for s,L in signs.items() if cls(s)==c for t,x in L if (s,x) in got and t>t0],(.1,.5,.9,.95,.97,.99,.997)))
