# Strings follow their fields

Rows have numbers, and follow an edit by the names of their keys and parameters. Strings were stored by the name of their type, so
[a renamed type lost them](../bugs/controllers/a-renamed-type-gave-its-rows-to-other-strings.md).

| option | verdict, by reading |
|---|---|
| Store them by the translation's URI. | Several types may share one, even an empty one. It does not help a field that changes its type. |
| One set of numbers for the deployment. | Narrow types would take each other's room, and a file's port would be read as a VRF's name. |
| Renumber the rows in the edit. | It alone covers every merge. But writes go to both versions during a rollout, and registers hold numbers too. |
| Store each field's type, and carry the strings along with the fields. | Chosen. One function serves edits, undos and the older version that still serves, and an edit writes nothing. |

The fields' types are stored by a controller's write. So if a type is renamed after an upgrade from 0.5.0 and before any such write, its rows are read in decimal until the
first one. That write finds the old types in the kept versions.

[Merges of types that disagree](../bugs/controllers/merged-string-types-can-disagree.md) are refused.

## Details that controllers.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/controllers.md) has the rules that they refine.

- Translated strings get numbers. In the upper half of their range, types of one width give a string the same number, and different strings different ones.
- A key or a parameter takes its strings along if an edit renames its type, or gives it another. If a type becomes too narrow for a string's number, the next write of that string gives it another, and rows that an undo
  brings back show the old one in decimal.
- When a type has no number left, those that no entry has are freed. The entries of an older version that serves count too, and so do discarded ones for the ten versions in which an undo can bring them back.

### Translated types

Numbers last through edits and restarts, even if a key's or a parameter's type is renamed or replaced. If a type becomes too narrow for a string's number, the next write of that string gives it another. When a type has none left, those that no entry has, and that no undo could bring back, are freed, and if that frees none the
update is `RESOURCE_EXHAUSTED`. A deployment's strings may take 512 KiB, and its controllers' writes are made one batch at a time.

If the program copies a string to or from a port, a replica's `port` and a `watch_port` are strings too, and must be in decimal. Bytes that are not text are still a number.
