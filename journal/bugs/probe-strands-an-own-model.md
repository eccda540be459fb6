# An own added model never moved to a manifest that it could run

**Found by.** A model that tested [the probe of a new manifest](device-gives-up-a-working-model.md) with a real program, beside the agent of 0.4.0.

**Symptom.** After `replace-model`, every contact logged "its trainer cannot start", while 0.4.0 trained the new model. One trainer held a UDP port. Another
factory loaded a module file that already had the new model.

**Cause.** The probe was created while the running trainer existed. And a failure to create the old model's trainer again counted as a refusal of the new one.

**Fix.** The agent releases each trainer before it creates the next, and only the probe's result decides. Closing a model releases its trainer too, because the
transport keeps the host of its last connection. If the old trainer cannot be created again, the model keeps its weights, and the creation repeats every 900 s.

**Cost.** Two garbage collections for each probe. A probe that times out leaves the model without a trainer until the factory returns.

**Tests.** `test_trainer_with_an_exclusive_resource_moves_to_an_accepted_manifest` and `test_factory_may_support_only_the_new_manifest`.
