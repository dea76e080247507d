# The log's write path

2027-01-07. ext4 on a virtual disk that other builds shared. Every commit waits for one `WriteAndSync` of a few hundred
bytes into a pre-written file, so its latency is the floor of every change.

3,000 writes of 300 bytes for each variant, interleaved, in two runs:

| Variant | p50, us |
| --- | --- |
| `pwrite` and `fdatasync`; file prepared with one 4 MiB write | 199, 150 |
| The same; file prepared with 4 KiB writes | 159, 132 |
| The same; file's cache dropped after preparing | 160, 136 |
| `RWF_DSYNC`; prepared with 4 KiB writes | 157, 131 |
| `O_DIRECT` and `fdatasync` | 152, 128 |
| `O_DIRECT` and `RWF_DSYNC` | 149, 126 |

The surprise was the first row: how the file was prepared matters more than how it is written. The likely cause is that
one large write leaves large folios in the page cache. `WriteAndSync` therefore writes zeros at offset 0 page by page.

`O_DIRECT` would gain another 4 to 10 us, and needs aligned buffers and a copy of the last block. `RWF_DSYNC` gains
nothing and does not sync earlier writes. Neither is used.

Through the event loop and a worker, the commit's p50 is 119 us with polling and the page-wise preparation, and was
231 us with neither (separate runs, so the disk's own variation is included). Small commits have their own threads, and
the most recently used one takes the next job, because it is still polling.
