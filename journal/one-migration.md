# One migration for old files

**Problem.** What a file of an earlier release lacks was filled in by seventeen constructors, five
annotations and four walks over the JSON tree. Evidence is read strictly, so a new field needed both a
default in its constructor and a line in the walk.

**How it showed.** Reflection listed every stored record's fields in the four released builds and in
this one. One of the differences, `Exhibit.Dropped.markers`, had the first and not the second, so 0.3.0's
evidence of a follower's dropped changes was refused as damaged. That was read from the code: no sample
run holds that exhibit.

| option | for | against |
|---|---|---|
| One walk over the tree for each file | plain | It must know every path to a record. Transfers were recognised by having `sequence` and `amount`. Evidence and facts hold the same records at other paths. |
| Read leniently, with defaults in constructors | no table | Damaged evidence would be judged. Constructors accept nulls that their types forbid. |
| A deserializer around each record that adds to its tree | by type | Buffers each record again at every depth, and needs the defaults as JSON of each naming style. Not built. |
| **A table by record and field, given to Jackson as injected values** | by type; values are Java objects; strictness stays | Field names are strings. |

**Choice.** The table, `Migration`. There is one for each kind of file, beside its reader.
`StoredFieldsTest` holds each against `released-fields.txt`, so a field that is added without an entry,
or renamed, fails a test. After a release, add its new records to that list. The test caught one entry
that the move had dropped, `Witnesses.deaf`.

Defaults that depend on the rest of the file stay as code: the label of a commit in 0.1.0's reports, how
far the search for a loss went in 0.2.0's evidence, and format 1.

**Checked.** 27 runs made by the four builds (the reference store, a fleet on loopback, etcd and
PostgreSQL) give the same `history`, and the same verdicts and commits in `status`, `replay` and `collect`, as their own
build. `collect` refuses 0.1.0's folders, as it has since 0.2.0.
