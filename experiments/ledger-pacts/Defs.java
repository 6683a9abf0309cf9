package org.halvern.ledger.server;
import java.util.*; import org.halvern.ledger.*; import static org.halvern.ledger.server.Break.*;
import org.halvern.model.SavedDefinition; import org.halvern.node.auth.Principal; 
public class Defs { static SavedDefinitions d(){return c.client("gateway-1").definitions();}
 static void save(String t){ try{ say("saved "+d().save("x",t,new Principal("p",List.of(),Optional.empty(),100),RequestKey.fresh())); }catch(RuntimeException e){say("save refused: "+e.getMessage());}
   try{ d().find(List.of(new SavedDefinition.Id("x",1)),f->say("READ "+f)); }catch(RuntimeException e){say("read refused: "+e.getMessage());} }
 public static void main(String[] a){ inOutage=()->save("text A"); afterElection=()->save("text B"); Break.main(a);} }
