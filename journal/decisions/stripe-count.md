# More fragments and fewer hops

## Question

Six stripes reach 55 machines in three hops. With 42, one relay can feed them all. Is that faster?

## Method

The simulation of `internal/fanout` with `stripesPerReplica` changed, unscaled bytes, a round trip of 2 ms, links of 100 MB/s and 24 MB/s of pages. One run of 200 pages each.
With stalls, each machine stops for 30 ms with a probability of 1/30 in each 20 ms. Times are in ms.

| Machines | Stripes | All views, p50 | Slowest view: p50, p99 | With stalls: p50, p99 |
|---|---|---|---|---|
| 19 | 6 | 6.5 | 8.1, 9.1 | 10, 50 |
| 19 | 12 | 4.8 | 6.1, 6.7 | 12, 55 |
| 19 | 42 | 843 | 2,155, 2,672 | 1,403, 2,114 |
| 55 | 6 | 7.1 | 8.8, 9.4 | 20, 50 |
| 55 | 12 | 6.6 | 8.1, 9.0 | 20, 50 |
| 55 | 42 | 5.9 | 6.5, 331 | 20, 184 |

## Decision

Six stripes stay. One layer saves 1 to 2 ms at the median, for seven times the frames and connections in each view, whose CPU is the scarcer resource.
The long delays with 42 probably come from the choice of relays, which was not adapted and assumes more machines than stripes.

## Copies are not the cost of delivery

The guess was that copying pages is a tenth of a striped view's CPU. In a profile on separate machines, `memmove` is 9.7%, but half of that fills rows. The two copies of the
assembly are 0.65% of the view. Receiving stripes is 10.3% in all, of which TLS and reads are 3.7, decoding 2.8 and the hash 2.1; forwarding is 6.2.
Recycling decoded pages could save only a part of the 2.5% that all allocation takes, and `Batch.Recycle` promises that payloads stay valid. It was not built.

## Ending a group with each large batch

With batches every 3 ms and groups of 5, ending each group with its batch would save an estimated 1.2 ms, for two thirds more fragments. Three pairs of
`bench --rate 10000 --writers 200 --views 18` on 8 busy cores, with a threshold of 16 KiB, showed no gain: the mean `delivery` was 89, 70 and 120 ms before, and 52, 133 and 144 after.
Those runs cannot resolve a millisecond. It was not adopted.
