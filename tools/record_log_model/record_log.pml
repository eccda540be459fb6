/* A safety model of device records as a state machine on a log. `check.sh` runs it.
 *
 * The metadata store orders batches, and compares only the head. A batch proposes a write with the
 * record revision that its gateway has read. Each node applies the log to its own table, where the
 * write takes effect only if that revision still matches. A committed batch can therefore hold an
 * update that is not accepted. A table can be lost or fall behind the trim point, and is then
 * rebuilt from a checkpoint.
 *
 * Checked: no update is both acknowledged and refused, a refused one is never applied, and an
 * acknowledged one is applied once, to its base version, in a version with a quorum.
 * Not modelled: replicas of blobs, budgets, batches with several writes, epochs and liveness.
 *
 * Each definition that starts with WITHOUT_ removes one rule, and must give a violation.
 */
#ifndef DEVICE_COUNT
#define DEVICE_COUNT 2
#endif
#ifndef SEQUENCE_COUNT
#define SEQUENCE_COUNT 1
#endif
#ifndef LOG_CAPACITY
#define LOG_CAPACITY 3
#endif
#define NODE_COUNT 2
#define QUORUM DEVICE_COUNT
#define UPDATE_COUNT (DEVICE_COUNT * SEQUENCE_COUNT)
#define DEVICE_OF(update) ((update) % DEVICE_COUNT)
#define SEQUENCE_OF(update) ((update) / DEVICE_COUNT + 1)
#define BIT(index) (1 << (index))
#define HAS(bits, index) (((bits) >> (index) & 1) == 1)

/* Log positions start at 1. A record's revision is the position of its last effective write. */
typedef Entry { byte update; byte expected_revision; bool is_admitted; byte version }
typedef Table {
  byte position;
  byte revision[DEVICE_COUNT];
  byte effective_positions /* One bit for each write that has taken effect. */
}

/* The metadata store and the replicated blobs. Each atomic block on them is one transaction. */
byte head_version, seal_position, log_end, trim_position;
bool is_sealed;
Entry entries[LOG_CAPACITY + 1];
Table checkpoint;

Table tables[NODE_COUNT];

/* A sent request stays deliverable forever, which covers loss, delay and duplication. */
byte sent_updates, acknowledged_updates, refused_updates, applied_updates;
byte base_version[UPDATE_COUNT];

/* Scratch variables, which are 0 between atomic blocks. */
byte index, count, updates;

inline copy_table(target, source) {
  target.position = source.position;
  target.effective_positions = source.effective_positions;
  for (index : 0 .. DEVICE_COUNT - 1) { target.revision[index] = source.revision[index] };
  index = 0
}

inline clear_table(table) {
  table.position = 0;
  table.effective_positions = 0;
  for (index : 0 .. DEVICE_COUNT - 1) { table.revision[index] = 0 };
  index = 0
}

/* A record is the entry at its revision. */
inline send_verdict(position) {
  if
  :: entries[position].is_admitted ->
       acknowledged_updates = acknowledged_updates | BIT(entries[position].update);
       assert(head_version == entries[position].version || HAS(applied_updates, entries[position].update))
  :: else -> refused_updates = refused_updates | BIT(entries[position].update)
  fi;
  assert((refused_updates & (acknowledged_updates | applied_updates)) == 0)
}

/* The one function from which the quorum and the merge get a version's updates. */
inline list_accepted_updates(table) {
  for (index : 1 .. LOG_CAPACITY) {
    if
    :: (index <= log_end && index > trim_position
#ifndef WITHOUT_OUTCOME_FILTER
       && HAS(table.effective_positions, index)
#endif
       && entries[index].is_admitted && entries[index].version == head_version) ->
         assert(!HAS(updates, entries[index].update));
         updates = updates | BIT(entries[index].update);
         count++
    :: else
    fi
  };
  index = 0
}

/* A device sends its next update only after a verdict. */
active proctype devices() {
  byte update;
end:
  do
  :: atomic {
       select (update : 0 .. UPDATE_COUNT - 1);
       if
       :: !HAS(sent_updates, update) && (SEQUENCE_OF(update) == 1
            || HAS(acknowledged_updates | refused_updates, update - DEVICE_COUNT)) ->
            sent_updates = sent_updates | BIT(update);
            base_version[update] = head_version
       :: else
       fi;
       update = 0
     }
  od
}

/* The table may be stale when a gateway decides: the comparisons make that harmless. */
proctype gateway(byte node) {
  byte update, revision, position;
  bool is_admitted;
end:
  do
  :: atomic {
       select (update : 0 .. UPDATE_COUNT - 1);
       revision = tables[node].revision[DEVICE_OF(update)];
       if
       :: HAS(sent_updates, update) && (revision == 0 || entries[revision].update < update) ->
            if
            :: base_version[update] == head_version && !is_sealed -> is_admitted = true
            :: skip /* Stale, over budget or malformed. */
            fi;
            goto commit
       :: revision > 0 && entries[revision].update == update -> send_verdict(revision)
       :: else
       fi;
       update = 0; revision = 0
     };
     goto end;
commit:
     atomic {
       if
       :: (log_end < LOG_CAPACITY
#ifndef WITHOUT_HEAD_COMPARISON
          && (!is_admitted || (base_version[update] == head_version && !is_sealed))
#endif
          ) -> log_end++;
             position = log_end;
             entries[position].update = update;
             entries[position].expected_revision = revision;
             entries[position].is_admitted = is_admitted;
             entries[position].version = base_version[update]
       :: skip /* A failed comparison, or a crash. */
       fi;
       update = 0; revision = 0; is_admitted = false
     };
     atomic {
       if
#ifdef WITHOUT_OUTCOME_BEFORE_REPLY
       :: position > 0 -> send_verdict(position)
#else
       :: position > 0 && HAS(tables[node].effective_positions, position) -> send_verdict(position)
#endif
       :: skip /* Lost, unknown or timed out: no verdict. */
       fi;
       position = 0
     }
  od
}

#define TABLE tables[node]
#define NEXT_ENTRY entries[TABLE.position + 1]
#define NEXT_REVISION TABLE.revision[DEVICE_OF(NEXT_ENTRY.update)]

proctype table_maintenance(byte node) {
  Table snapshot;
end:
  do
  :: atomic { /* Apply one batch. Its records, outcomes and position change in one transaction. */
       TABLE.position < log_end && TABLE.position >= trim_position ->
       if
#ifndef WITHOUT_REVISION_COMPARISON
       :: NEXT_REVISION != NEXT_ENTRY.expected_revision
#endif
       :: else ->
            NEXT_REVISION = TABLE.position + 1;
#ifdef WITHOUT_ATOMIC_APPLICATION
            if
            :: goto end /* The process is killed, and another one repeats the batch. */
            :: skip
            fi;
#endif
            TABLE.effective_positions = TABLE.effective_positions | BIT(TABLE.position + 1)
       fi;
       TABLE.position++
     }
#ifdef WITHOUT_TRIM_POINT_CHECK
  :: atomic { TABLE.position < trim_position -> TABLE.position = trim_position }
#endif
  :: atomic { clear_table(TABLE) } /* An empty disk, or damage that a checksum has found. */
  :: atomic {
       copy_table(TABLE, checkpoint);
#ifdef WITHOUT_CHECKPOINT_OUTCOMES
       TABLE.effective_positions = 0
#endif
     }
  :: atomic { node == 0 && snapshot.position == 0 -> copy_table(snapshot, TABLE) }
#ifdef WITHOUT_CONSISTENT_SNAPSHOT
  :: atomic { /* The records are copied while later batches are applied. */
       snapshot.position > 0 && TABLE.position > snapshot.position ->
       snapshot.revision[0] = TABLE.revision[0]
     }
#endif
  :: atomic {
       snapshot.position > 0 ->
       if
       :: snapshot.position > checkpoint.position -> copy_table(checkpoint, snapshot)
       :: else
       fi;
       clear_table(snapshot)
     }
  od
}

/* Every node leads at once: safety does not depend on the lease. */
proctype leader(byte node) {
  byte version, merged_updates;
end:
  do
  :: atomic {
       !is_sealed ->
       list_accepted_updates(TABLE);
       if
       :: count >= QUORUM -> is_sealed = true; seal_position = log_end
       :: else
       fi;
       count = 0; updates = 0
     }
  :: atomic {
#ifdef WITHOUT_APPLICATION_THROUGH_SEAL
       is_sealed ->
#else
       is_sealed && TABLE.position >= seal_position ->
#endif
       list_accepted_updates(TABLE);
       assert(count >= QUORUM);
       version = head_version; merged_updates = updates;
       count = 0; updates = 0
     };
     atomic {
       if
#ifndef WITHOUT_PUBLICATION_COMPARISON
       :: !is_sealed || head_version != version
#endif
       :: else ->
            assert((merged_updates & (applied_updates | refused_updates)) == 0);
            applied_updates = applied_updates | merged_updates;
            for (index : 0 .. UPDATE_COUNT - 1) {
              assert(!HAS(merged_updates, index) || base_version[index] == version);
              assert(!HAS(acknowledged_updates, index) || HAS(applied_updates, index))
            };
            index = 0;
            head_version = version + 1; is_sealed = false; seal_position = 0
       fi;
       version = 0; merged_updates = 0
     }
  :: atomic { /* Delete the oldest batch. */
       (trim_position < checkpoint.position
#ifndef WITHOUT_MERGE_BEFORE_TRIM
       && !(entries[trim_position + 1].is_admitted && entries[trim_position + 1].version == head_version)
#endif
       ) -> trim_position++
     }
  od
}

init {
  atomic {
    run gateway(0); run table_maintenance(0); run leader(0);
    run gateway(1); run table_maintenance(1); run leader(1)
  }
}
