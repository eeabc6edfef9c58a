# A new deployment got packets that were sent before it existed

**How it showed.** A check of the core promises deleted one tenant's deployment while its hosts went on sending, and gave the VNIs to another
tenant. That one's program ran 100 packets that were older than itself, and delivered them.

**Cause.** A bug of [the fix for late ports](a-rack-dropped-packets-before-it-knew-their-port.md): strays entered whoever opened their VNI.

**Fix.** A config that installs a port which is not yet committed gives up that VNI's strays. A rack that was silent meanwhile remembers who last
had each VNI, and only counts the strays of one that has changed hands. A rack that has also *restarted* remembers nothing. It delivers what came
since its boot, unless the tenant has `senders`.

**Test.** `test_a_new_deployment_gets_nothing…` and `test_a_rack_that_wakes_gives…` in `tests/rollout/test_late_ports.py`.

**Cost.** What hosts send on a VNI that changed hands while their rack was silent is dropped, as `no_path`, until the rack has its routes.
That has since been [narrowed](a-paused-rack-lost-a-live-ports-packets.md).

**Found by.** A check of the core promises.
