# The limits that can end in a pass

Each limit of the manual that can hide a fault, held against one question: is there a sound run that looks the same to every survivor? If so, nobody can know. This was done by reading; nothing was run for it.

| limit | the sound run that looks the same | so |
|---|---|---|
| A commit vanishes everywhere, and its reply never reached a worker | The request was lost on its way. | Nobody can know, and nobody was told of the commit. |
| The same, and the reply was lost with the worker's disk | The worker died before it sent. | [Two bugs mended](tail-dropped-beside-a-wipe.md); nobody can know of the rest. |
| A refused transfer is applied, and the refusal is lost | It committed, and that reply was lost. | Nobody can know. |
| The store, every node and every launcher go back together | They were all stopped at that earlier moment. | Nobody is left who knows. |
| A wrong read that no read meets | The store would have answered rightly. | Nobody can know. How often it is read is a choice, and the report gives the longest gap. |
| With no old reads, an old balance beside right receipts, on accounts that change often | Later transfers brought the balance back to that value. | Nobody can know from that answer. A value that the history never had is caught. |
| Damage begins and heals in a history that is replaced unread | The same replacement, with no damage. | Nobody can know: the only record is gone. The report names the stretch. |
| History is lost just before or after a replacement | The copy was replaced a little earlier or later. | Nobody can know, unless the store records where its history began. That record is read. |
| A copy with its own positions skips a commit beside a gap, and its rows end right | The commit lies in the gap. | Nobody can know. |
| A made-up balance heals on an unordered follower, and equals a value that the account once had | That old row came late. | Nobody can know. |
| The same, with a value that the account never had, but within what is remembered | None. | Knowable. It needs every past balance of every account, which grows all night, so a summary is kept. |
| Two sets of rows share a fingerprint | None. | Knowable by comparing whole rows. The chance is 10^-19 for each comparison. |
| Isolation beyond transactions of three rows | None is needed: the load never asks. | Outside the promises. |

The other limits end as inconclusive or as a finding with bounds. What can pass though the evidence exists is listed in the README's known issues.
