# The status page named another bank after a removal

**Found by** a model tester (`status_page_after_removal`).

**How it showed.** After `committee change --remove 2`, each later validator's page had the next bank's name, and the last one's never rendered.

**Cause.** The page indexed `peers` by the validator's index, but that list omits vacant indexes.

**Fix.** It searches for its own index. Nothing else in the page indexes that list.

**Test.** `page_names_its_own_validator_above_a_vacant_index`. No cost.
