# A charger that ignored one call reconnected without end, and lost chargers showed no cause

## How it showed

In an independent test, a charger never answered `GetConfiguration`. Its connection was reset every 30 s, and it was never configured. Others were never used, without a word in `device show` or the log: their timestamps lacked an offset, or their path had two slashes. The port's certificate also lacked the common name that security profile 2 checks.

## Cause

Every timeout reset the connection, and each session began with the same calls. Failures were logged only for debugging.

## Fix

`CallChannel` skips an optional call that the charger has never answered, and fails it at once from then on, so that it delays no curtailment again. It still resets after an unanswered profile, a poll that used to be answered, three silent timeouts, or 10 silent minutes. A call from before a boot is abandoned after 3 s.
A wrong clock and a rejected profile are exclusions. Failed OCPP and MQTT handshakes are counted, and each cause is logged every 10 s. `/ocpp//ID` is accepted. The common name is the last part of the subject, so no port takes it for a node's.

## Cost

A connection that dies during its setup is noticed after 90 s instead of 30 s. A node of 0.3.0 refuses a connector's new certificate.

## Tests

These failed before the fix: `ScriptedChargerTest.configuresAChargerThatNeverAnswersAnOptionalCall`, `abandonsACallThatPrecedesABoot` and `namesTimestampsWithoutAnOffsetAsTheCauseOfAnExclusion`, and `OcppServerTest.answersAnUpgrade`. `ConnectorIdentityTest` checks the subject.
