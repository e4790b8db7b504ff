# Slow machines in the trees

## Problem

A view that is behind should delay no other, and do less work. What a starved view really did was unknown.

`chainlog bench --rate 40000 --writers 400 --shared-client --keys 400000 --views 18 --view-machines 18 --slow-views 0.33 --slow-stopped-fraction 0.6` at dc62ca92 left the slow views 0.4 to 2.7 s behind at the median.
They had 3,200 to 6,100 page faults a second, against 2,500 in the others, rising with the backlog, which was held uncompressed in fresh memory.

The fan-out simulation had 60 views, of which 20 stop for 20 to 50 ms for half of the time. Delays are those of the slowest healthy view, in ms; with no slow machine they are 12, 13.

| Verification of a 10 ms page, healthy and slow | Slow relays after 6 s | p50, p99 in seconds 0 to 2 | 2 to 4 | 4 to 6 | Repairs of slow views | Their new connections |
|---|---|---|---|---|---|---|
| 1 and 2 ms | 18 | 25, 54 | 27, 46 | 26, 48 | 0 | 0 |
| 4 and 8 ms | 8 | 30, 53 | 73, 481 | 13, 42 | 5 | 91 |
| 4 and 13 ms | 8 | 39, 437 | 22, 329 | 13, 38 | 5 | 114 |
| 8 and 16 ms | 8 | 41, 58 | 42, 102 | 298, 494 | 9 | 189 |

A starved view received 1.6 to 1.7 copies of the pages, like any other, so duplicates and repairs were not its problem. There were three others:

1. **Too few relays remained.** With 8 children, three quarters of the members relay. So the trees kept slow ones, and all six took the few unused members at once. A new relay has no earlier fragments, so healthy views needed repairs.
2. **A stopped machine with little to verify looked healthy.**
3. **A view that is behind paid for the spare stripes**, which only hide delays of milliseconds.

## Decisions

- The capacity of each healthy member that already relays only that stripe rises by the share of the overloaded ones, up to 1.5 times. The trees then drop relays, and take no new ones.
- A check of the stripes that runs over 10 ms late counts as busy time. The replicas' existing rule then applies, in 8709d7a4 too.
- A view that is behind pauses its parity stripes, unless it forwards them. A page or another stripe that is 100 ms late resumes them, until 1 s after that ends. It keeps no spare fragments, and its queue is compressed.

| Verification | Slow relays after 4 s | p50, p99 in seconds 0 to 2 | 2 to 4 | 4 to 6 | Repairs | New connections | Copies received at the end |
|---|---|---|---|---|---|---|---|
| 1 and 6 ms, which stands for 2 ms and the late checks | 0 | 16, 49 | 11, 11 | 11, 12 | 0 | 55 | 1.63 |
| 4 and 8 ms | 0 | 31, 54 | 13, 15 | 14, 14 | 0 | 7 | 1.63 |
| 4 and 13 ms | 0 | 24, 54 | 13, 15 | 14, 14 | 0 | 56 | 1.19 |
| 8 and 16 ms | 0 | 41, 57 | 37, 61 | 17, 18 | 0 | 58 | 1.25 |

That table is from the first version, which raised the capacity of new relays too. In a quarter of the runs with 45 views, several trees then took one unused member at once, and
delays grew to 110 ms until the next reshaping. With the present rule, 24 of 24 runs had a p99 of at most 15 ms from 2.5 s on.

The simulation does not delay timers, so it does not run the second rule. When 24 of 72 members recovered and their penalties ended together, no view needed a repair in four seeds, and single pages took 49 to 65 ms.

With the first version and the [new receive path](receive-path.md), the command above gave these figures in three alternating runs on 32 cores. They cover all views, the slow ones included.

| | Visible p50, ms | Visible p99, ms | A slow view's page faults a second | Views' cores |
|---|---|---|---|---|
| dc62ca92 | 2,810, 710, 1,181 | 4,674, 951, 1,405 | 6,081, 3,203, 3,313 | 12.5, 12.1, 11.9 |
| Changed | 148, 151, 176 | 355, 286, 299 | 2,895, 2,912, 2,946 | 10.9, 10.6, 10.5 |

The hypervisor took about one core from the runs of dc62ca92, and at most 0.4 from the others, which overstates the gain.

The healthy views alone were measured with real processes only at 1,500 events/s, in single runs on 4 busy cores. Their visible p50 and p99 were 16 and 31 ms normally, and 15 and 24 with a third of the
machines slow. dc62ca92 had 9 and 23, and 10 and 29, so that load does not show the problem.

| Not built | Reason |
|---|---|
| A flag "behind" in the report | Such a view is busy all the time, so it is overloaded already. |
| Removing it from the trees | Its stream of whole pages would cost a replica or a relay a full copy, compressed anew, and the trees' leaves delay nobody. |
| A second stripe for healthy relays | Twice the egress on a few, in place of 1.5 times on all. |
| Judging the loads at each report | It would act within 1 s, but a save or a collection would then cost a member 30 s as a relay. That needs separate machines to judge. |

**The target of normal delays from 1 s on is missed:** loads are sampled each 750 ms and smoothed, so the others wait up to four times as long for the first 1.5 to 3 s.
