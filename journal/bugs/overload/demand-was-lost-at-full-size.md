# Open: demand was lost at full size, on a host that kept its cores waiting

**Seen.** The benchmark at 1.5 million packets a second lost 3.8 million as `fabric_overload` in one run of three, and on later code 184,789
as `hold_overflow` in one of three. In each the host kept its cores waiting for 121 core-seconds.

**Cause.** Neither was traced.

**Fix.** Four ways to [shed after a stall](a-stalls-backlog-was-shed.md) are mended, and so are [slow
receipts](../registers/slow-receipts-kept-stopping-an-owner.md). Three runs since lost nothing, but their cores waited for 66 core-seconds at most.

**Test.** None. It takes 1,200 switches on 32 cores.

**Cost.** None.

**Since.** Six runs at that rate have lost nothing. At 3 Mpps, two runs of three dropped 2.9 million as `hold_overflow`, beside over 40 million that were shed at the
ingress. That is not traced either.
