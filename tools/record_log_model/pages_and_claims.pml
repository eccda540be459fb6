/* A safety model of the record log's pages, its trimming and its claims. `check.sh` runs it.
 *
 * Every writer proposes a write of one device. Two are gateways, whose write may lose. Two are
 * operators, who claim the device because their write must take effect if it commits.
 *
 * Checked: a reader at any position since the checkpoint finds all later entries, and a committed
 * write of an operator takes effect.
 *
 * Each definition that starts with WITHOUT_ removes one rule, and must give a violation.
 */
#define LOG_CAPACITY 3
#define FIRST_PAGE 2
#define LAST_PAGE 5
#define MAXIMUM_CLAIM_REVISION 4

/* Entry 0 starts the log. The device's revision is the index of its last effective write. */
byte page_of[LOG_CAPACITY + 1] = FIRST_PAGE;
byte entry_count, device_revision;
byte last_page = FIRST_PAGE, first_page, checkpoint;
byte claim_revision;
bool is_claimed;
hidden byte position, later;

#ifdef WITHOUT_CLOSED_PAGES
#define IS_OPEN(page) (page >= first_page)
#else
#define IS_OPEN(page) (page >= first_page && last_page < page + 2)
#endif

#ifdef WITHOUT_CLAIM_COMPARISON
#define KNOWS_CLAIM(revision) true
#else
#define KNOWS_CLAIM(revision) (revision == claim_revision)
#endif

#ifdef WITHOUT_OWN_CLAIM_COMPARISON
#define HOLDS_CLAIM(revision) true
#else
#define HOLDS_CLAIM(revision) (revision == claim_revision)
#endif

inline check_readers() {
  for (position : checkpoint .. entry_count) {
    assert(page_of[position] - 1 >= first_page);
    for (later : position .. entry_count) { assert(page_of[later] >= page_of[position] - 1) }
  }
  skip
}

inline append_entry(page, expected_revision) {
  entry_count++;
  page_of[entry_count] = page;
  device_revision = (device_revision == expected_revision -> entry_count : device_revision);
  check_readers()
}

active [2] proctype gateway() {
  byte page, expected_revision, seen_revision;
  bool has_seen_claim;
  do
  :: d_step { page = last_page; seen_revision = claim_revision; has_seen_claim = is_claimed }
     expected_revision = device_revision;
     d_step {
       if
       :: entry_count < LOG_CAPACITY && IS_OPEN(page) && KNOWS_CLAIM(seen_revision) ->
#ifndef WITHOUT_ENDING_CLAIMS
          if :: has_seen_claim -> is_claimed = false; claim_revision++ :: else fi;
#endif
          append_entry(page, expected_revision)
       :: else
       fi;
       page = 0; expected_revision = 0; seen_revision = 0; has_seen_claim = false
     }
  od
}

active [2] proctype operator() {
  byte page, expected_revision, own_revision;
  expected_revision = device_revision;
  d_step {
    claim_revision < MAXIMUM_CLAIM_REVISION;
    claim_revision++; is_claimed = true; own_revision = claim_revision
  }
  d_step {
#ifndef WITHOUT_CHECK_UNDER_CLAIM
    device_revision == expected_revision;
#endif
    page = last_page
  }
  d_step {
    entry_count < LOG_CAPACITY && IS_OPEN(page) && HOLDS_CLAIM(own_revision);
    assert(device_revision == expected_revision);
    is_claimed = false; claim_revision++;
    append_entry(page, expected_revision)
  }
}

active proctype maintenance() {
  do
  :: d_step { last_page < LAST_PAGE; last_page++ }
  :: d_step {
#ifdef WITHOUT_SECOND_KEPT_PAGE
       first_page = page_of[checkpoint] - 1;
#else
       first_page = page_of[checkpoint] - 2;
#endif
       checkpoint = entry_count;
       check_readers()
     }
  od
}
