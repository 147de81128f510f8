# V31. The tutorial's export of labels waited for ever

**How it showed.** Found by the project's own test of the tutorial, after the fix of [V14](V14-a-first-export-left-no-note.md). The tutorial exports labels for a grader before any member has started a node, and that command never returned.

**Cause.** That fix made a first export wait for two members' trainers, whether or not any had ever been started.

**Fix.** It waits only for members that have enlisted a trainer. If none has, the coordinators' disks alone keep the note of the draw, and the members get it in their first term.

**Test.** `onboarding::tutorial::five_organisations_follow_the_tutorial_to_a_first_answer`, unchanged.

**Cost.** Until a member has a trainer, a draw is forgotten if the ledger, the bank's store and every coordinator's disk are all put back.

**Heirs.** The same test is now `five_organisations_follow_the_tutorial_to_answers_updates_and_erasures`. The tutorial still exports labels before it starts the members' nodes.
