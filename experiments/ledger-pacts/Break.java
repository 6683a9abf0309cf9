package org.halvern.ledger.server;
import static org.halvern.ledger.server.LedgerCluster.*;
import java.nio.file.*; import java.time.Duration; import java.util.*; import java.util.concurrent.Callable;
import org.halvern.ledger.wire.*; import org.halvern.node.Node; import org.halvern.replication.*;
public class Break {
  static LedgerCluster c; static String D,R,U; static long t0=System.nanoTime();
  static Runnable inOutage=()->{}, afterElection=()->{};
  static void say(String s){System.out.printf("## %5.1f %s%n",(System.nanoTime()-t0)/1e9,s);}
  static boolean within(int s, Callable<Boolean> f) throws Exception { long e=System.nanoTime()+s*1_000_000_000L; do { try{ if(f.call()) return true;}catch(RuntimeException x){} Thread.sleep(100);} while(System.nanoTime()<e); return false; }
  static boolean answers(String n){ try { return c.client(n).reach().getPosition()>0;} catch(RuntimeException e){return false;} }
  static Testimony tm(String n){ Node x=c.node(n); return x.rpcClient().callDirect(x.self(),LedgerMethods.TESTIFY,Nothing.getDefaultInstance(),Duration.ofSeconds(30)).join(); }
  static boolean leads(String n){return c.status(n).path("leader").asBoolean();}
  static void show(String w){ say(w); for(String n:LEDGERS) if(c.node(n)!=null){ var s=tm(n).getSeats(); var st=c.status(n); say("   "+(n.equals(D)?"D":n.equals(R)?"R":"U")+" log="+s.getLastTerm()+"/"+s.getLastIndex()+" leader="+st.path("leader")+" "+st.path("state")+" "+st.path("problems")+st.path("missingSites")); } }
  static boolean pin(String n,String id,int s) throws Exception { return within(s,()->c.http(n,"PUT","/v1/admin/pins/"+id,"{}").statusCode()==200); }
  static void verdict(String id,boolean acked) throws Exception { String[] b={""}; boolean ok=within(50,()->{ for(String n:LEDGERS) if(leads(n)){var r=c.http(n,"GET","/v1/admin/ledger",""); b[0]=r.body(); return r.statusCode()==200;} return false;}); Thread.sleep(2000); show("end"); say("RESULT acked="+acked+" ledgerAnswers="+ok+" pinPresent="+b[0].contains("\"snapshot\":\""+id)+" "+b[0]); }
  static void begin(int replicas) throws Exception {
    c=new LedgerCluster(Files.createTempDirectory("run"),List.of("a","b"),replicas,LedgerNode.Timing.PROMISED);
    c.site("a").write(); D=others(c.leader()).getFirst();
    await(()->LEDGERS.stream().allMatch(n->tm(n).getCounts()));
    c.isolate(D); Thread.sleep(3000); await(()->answers(GATEWAY)); await(()->answers(GATEWAY));
    U=c.leader(); R=others(U,D).getFirst(); say("D="+D+" R="+R+" U="+U);
  }
  public static void main(String[] a) { try { if(a[0].equals("emptied")) emptied(); else staleTerm(a[0]); c.close(); } catch(Throwable t){ say("FAILED "+t); t.printStackTrace(System.out);} Runtime.getRuntime().halt(0); }
  static void staleTerm(String mode) throws Exception {
    begin(1); String id=c.newest().id();
    c.stop(R); var image=Disks.read(c.dataDir(R)); c.restart(R); await(()->tm(R).getCounts());
    c.stop("b-1"); Set<String> side=Set.of(U,"a-1"); java.util.function.BiPredicate<String,String> part=(f,t)->side.contains(f)!=side.contains(t); c.cut=part;
    for(int i=0;i<3;i++){ long before=Math.max(tm(D).getSeats().getLastTerm(),tm(R).getSeats().getLastTerm());
      if(i>0){ c.cut=(f,t)->LEDGERS.contains(f)&&LEDGERS.contains(t)||part.test(f,t); Thread.sleep(3000); c.cut=part;}
      long want=before+(i>0?1:0); await(()->tm(D).getSeats().getLastTerm()>=want && (leads(R)||leads(D))); }
    inOutage.run(); show("R and D ran without U");
    c.stop(R); c.cut=(f,t)->Set.of(D,GATEWAY).contains(f)!=Set.of(D,GATEWAY).contains(t); Disks.rollBack(c.dataDir(R),image); c.restart(R);
    boolean acked=pin(U,id,25); if(acked){ c.isolate(D); answers("a-1"); answers(GATEWAY); afterElection.run(); } show("R rolled back; pin acknowledged="+acked);
    if(!mode.equals("sitesup")){ c.stop("a-1"); c.stop(GATEWAY);}
    if(mode.equals("natural")) c.heal(); else c.cut=(f,t)->Set.of(R,U).contains(f)&&Set.of(R,U).contains(t);
    Thread.sleep(6000); c.heal(); Thread.sleep(8000); show("D is back");
    if(!mode.equals("sitesup")){ c.restart("a-1"); c.restart(GATEWAY);} c.restart("b-1"); answers("a-1");
    verdict(id,acked);
  }
  static void emptied() throws Exception {
    begin(3); String id=c.newest().id();
    for(String s:List.of("a","b")) for(int i=1;i<4;i++) c.seats.put(s+"-"+i,new Seating(Set.of(Set.of(s+"-1",s+"-2",s+"-3")),1,1,Mark.START));
    String x=U; U=R; R=x; c.stop(GATEWAY); c.stop("a-3");
    c.stop(R); var image=Disks.read(c.dataDir(R)); c.isolate(U); c.restart(R);
    boolean acked=pin(D,id,40); for(String n:List.of("a-1","a-2","b-1","b-2")) answers(n); show("pin by R and D="+acked);
    for(String n:List.of(R,D,"a-1","a-2","b-1","b-2","b-3")) c.stop(n);
    Disks.rollBack(c.dataDir(R),image); Files.delete(c.dataDir("a-2").resolve("ledger-seen")); c.seats.remove("a-2");
    c.restart("a-2"); c.restart("a-3"); c.heal(); c.restart(R);
    say("R and U answer="+within(20,()->answers("a-3"))); show("before D returns");
    for(String n:List.of(D,"a-1","b-1","b-2","b-3")) c.restart(n); Thread.sleep(5000);
    verdict(id,acked);
  }
}
