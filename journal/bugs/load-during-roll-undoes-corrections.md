# A load during the roll undid corrections

**Found by** a model testing 0.6.0.

**How it showed.** A nightly load ran with the new command before its site had restarted. A retracted diagnosis came back, and a corrected departure was overruled. No later load mended either.

**Cause.** The command read all kept rows by the new rules, and what protects corrections through them was in the new site. The order's version had not changed, so the old site took it.

**Fix.** A data set's order has the version of the rules that read it. A replica of 0.6.0 refuses the new one by itself. A new replica takes the old version until its group has switched, and then only the new, so the old command cannot undo what the new one has read. The command asks first, and so fails before it reads anything. Event files keep their version, and load throughout.

**What else was weighed.** Refusing the old command as soon as one replica is new would make its loads fail or pass by which replica they reach.

**Cost.** From unpacking the new command until a site's last replica has restarted, that command loads no data set there. It waits up to 8 s before it says so.

**Tests.** `ReadingRulesTest`, and `MisreadBySixthReleaseTest` on a folder of 0.6.0. A group that has not switched needs a running replica of 0.6.0, which CI lacks. So both commands were tried by hand at each stage of a real roll of three replicas.
