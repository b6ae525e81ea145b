#!/usr/bin/env python3
"""v.py WORKLOAD[,OPTION...] VARIANT...: switches variants every 1.5 s within one run, and prints medians.
A variant is letters with numbers: n read threads on cores of their own, t tick, q client's queue, d disk (1 inline, 2 thread),
s its spin, r reno, i idle background, w cores for workers, x no reservation, p profile."""
import sys,os,re,mmap,time,subprocess,tempfile,random,array,statistics as st,collections as co
w,*opts=sys.argv[1].split(','); V=sys.argv[2:]; d=tempfile.mkdtemp(dir='/dev/shm'); open(d+'/k','wb').write(bytes(8<<16))
f=open(d+'/k','r+b'); M=memoryview(mmap.mmap(f.fileno(),0)).cast('Q'); exe=os.path.abspath(os.environ.get('EXE','target/release/tidewell'))
p=subprocess.Popen([exe,'bench',w,'--seed',str(random.randrange(10**6)),*opts],env={**os.environ,'TIDEWELL_KNOBS':d+'/k'},stdout=open(d+'/o','w'),stderr=open(d+'/e','w'))
err=lambda:open(d+'/e').read()
while ' phase ' not in err():
    time.sleep(.2)
    if p.poll() is not None: sys.exit(err()[-500:])
pid=int(subprocess.check_output(['pgrep','-f',f'^{exe} server']).split()[0]); cores=sorted(set().union(*[os.sched_getaffinity(int(t)) for t in os.listdir(f'/proc/{pid}/task')[:60]]))
def threads():
    for t in os.listdir(f'/proc/{pid}/task'):
        try: yield int(t),open(f'/proc/{pid}/task/{t}/comm').read()[:4],list(map(int,open(f'/proc/{pid}/task/{t}/schedstat').read().split()))
        except OSError: pass
def snap(): return time.time(),{t:(k,s) for t,k,s in threads()},M[:1024*(1+min(63,M[100]))].tolist(),int(open('/proc/stat').readline().split()[8]),list(map(int,open('/sys/block/vda/stat').read().split()))
def apply(v):
    o=co.defaultdict(int,{k:int(n or 1) for k,n in re.findall(r'([a-z])(\d*)',v)})
    for i,k in enumerate('tqndsr'): M[i]=o[k]
    for i,k in enumerate('abcefg'): M[8+i]=o[k]
    M[6]=int(bool(o['n'] or o['x'])); n=o['n']; k=n+o['w']
    if not os.environ.get('HANDS_OFF'):
      for t,c,_ in threads():
        try:
            if c=='back': os.sched_setscheduler(t,os.SCHED_IDLE if o['i'] else os.SCHED_OTHER,os.sched_param(0))
            if c in('iou-','subm'): os.sched_setaffinity(t,cores[n:k] or cores[k:])
            elif c in('back','disk','http'): os.sched_setaffinity(t,cores[k:])
        except OSError: pass
    return o
def q(h,x):
    n=sum(h)*x
    for i,c in enumerate(h):
        n-=c
        if n<=0: return 2**((i+.5)/8)
R=co.defaultdict(list); done=False; prof=False; t0=time.time()
try:
  while not done:
    for v in random.sample(V,len(V)):
        o=apply(v); time.sleep(.15); apply(v); time.sleep(.3); a=snap(); time.sleep(1); b=snap()
        if 'waiting for open' in err() or p.poll() is not None: done=True; break
        if o['p'] and time.time()-t0>20 and not prof:
            prof=True; subprocess.run(f'perf record -q -e cpu-clock -F 999 -C {cores[0]}-{cores[(o["n"] or 4)-1]} -o {d}/p sleep 4',shell=True)
        dt=b[0]-a[0]; c=co.Counter(); u=co.Counter()
        for t,(k,s) in b[1].items():
            s0=a[1].get(t,(k,[0,0]))[1]; k='iou-' if k=='subm' else k; c[k]+=(s[0]-s0[0])/1e9/dt; u[k]+=(s[1]-s0[1])/1e9/dt
        H=[[sum(b[2][1024+i*128+j::1024])-sum(a[2][1024+i*128+j::1024]) for j in range(128)] for i in range(5)]
        R[v].append(dict(p50=q(H[0],.5),p99=q(H[0],.99),lag=q(H[1],.99),kturn=sum(H[2])/dt/1e3,t999=q(H[2],.999),kpark=sum(H[3])/dt/1e3,kio=sum(H[4])/dt/1e3,io50=q(H[4],.5),io93=q(H[4],.93),dev=1e3*(b[4][3]-a[4][3])/max(1,b[4][0]-a[4][0]),all=sum(c.values()),rd=c['read'],qrd=u['read'],wk=c['iou-'],qwk=u['iou-'],bg=c['back'],qbg=u['back'],qin=u['inge'],steal=(b[3]-a[3])/100/dt))
except OSError: pass
if prof:
    o=subprocess.run(f'perf report -i {d}/p --stdio -n --sort sym',shell=True,capture_output=True,text=True).stdout
    print(*[f"{int(m[0])//40}{m[1]}{re.sub(r'::..closure..|[<>]','',m[2]).split('  ')[0].strip()[-21:]}" for m in re.findall(r'% +(\d+) +\[(.)\] (.*)',o)[:int(os.environ.get('TOP',66))]])
p.wait()
F=lambda x:f'{x:.0f}' if x>=20 else f'{x:.1f}' if x>=1 else f'{x:.2f}'[1:]
print('v',*R[V[0]][0],'p99s')
for v in V: print(v,*[F(st.median(r[k] for r in R[v])) for k in R[v][0]],'|',*[F(r['p99']/1e3) for r in R[v][:7]])
print(*[' '.join(l.split()[:2]) for l in open(d+'/o') if re.match(r'run.(reads_failed|p99)',l)]); subprocess.run(['rm','-r',d])
