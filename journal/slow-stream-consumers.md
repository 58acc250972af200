# Why the event stream of a very slow consumer is closed

A consumer's kernel reopens a closed window only after about 100 KB have been read. Until then, the connector receives the same packets from a consumer that reads 4 KB/s as from one that has stopped.
So a timeout that frees the stream of a stopped consumer after 10 s also closes that of each consumer below about 10 KB/s.

**It gives no wrong answer.** A consumer that read 4 KB/s, and resumed with `Last-Event-ID`, got each of 600 transfers once in 49 s, with one reconnection after 499. That was one run on loopback.

None of these options was built:

| option | why not |
| --- | --- |
| a longer timeout | it only lowers the rate, and 64 stopped consumers keep all new streams out for that long |
| close a blocked stream only when another needs its permit | a slow consumer is then closed less often, but must still resume. Each stopped one keeps its prefetched payloads |
| acknowledgments from the consumer | server-sent events have none. Long polling is that protocol |

`known_issue_the_event_stream_of_a_slow_consumer_is_closed` shows it.
