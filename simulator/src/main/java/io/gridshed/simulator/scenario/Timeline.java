package io.gridshed.simulator.scenario;

import com.google.common.base.Throwables;
import io.gridshed.simulator.history.ReferenceClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Runs the steps of a scenario at their times, each on its own thread, so that a slow request delays no other step.
 * Steps with the same {@code at_s} take effect in the order of the file, unless a trigger or {@code after_step} delays
 * them.
 */
public final class Timeline {
    /** Performs steps. Its methods are called concurrently. */
    public interface StepExecutor {
        /** Blocks until the step's trigger fires. Called shortly before {@code dueMicros}, the step's {@code at_s}. */
        void waitForTrigger(Step step, Step.Trigger trigger, long dueMicros) throws InterruptedException;

        /**
         * Performs a step.
         *
         * @param startedCallback to be run once later steps may proceed, if that is before this method returns
         */
        void runStep(Step step, int stepIndex, Runnable startedCallback) throws Exception;
    }

    /** Lets a trigger observe the state from before the steps that share its {@code at_s}. */
    private static final long TRIGGER_LEAD_MICROS = 500_000;

    private final Scenario scenario;
    private final long startMicros;
    private final StepExecutor executor;

    /** @param startMicros the time on {@link ReferenceClock} from which {@code at_s} counts */
    public Timeline(Scenario scenario, long startMicros, StepExecutor executor) {
        this.scenario = scenario;
        this.startMicros = startMicros;
        this.executor = executor;
    }

    public static void sleepUntil(long timeMicros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(timeMicros - ReferenceClock.getMicros());
    }

    public static long toMicros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    /** Returns when {@code duration_s} has passed and every step has ended. The first failed step ends the run. */
    public void runSteps() throws InterruptedException {
        ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("step-", 0).daemon().factory());
        try {
            var completions = new ExecutorCompletionService<Boolean>(threads);
            submitSteps(completions);
            var _ = completions.submit(() -> {
                sleepUntil(startMicros + toMicros(scenario.durationSeconds()));
                return true;
            });
            for (int count = 0; count <= scenario.timeline().size(); count++) {
                completions.take().get();
            }
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException("A step of scenario " + scenario.name() + " failed", cause);
        } finally {
            threads.shutdownNow();
        }
    }

    private void submitSteps(ExecutorCompletionService<Boolean> completions) {
        Map<String, CompletableFuture<Long>> startByStepId = new HashMap<>();
        Map<String, CompletableFuture<Long>> startBySavedName = new HashMap<>();
        Map<Double, CompletableFuture<Long>> lastStartByTime = new HashMap<>();
        List<Step> steps = scenario.timeline();
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            int stepIndex = index;
            var started = new CompletableFuture<Long>();
            CompletableFuture<?> prerequisites = CompletableFuture.allOf(
                    step.getUsedNames().stream().map(startBySavedName::get).toArray(CompletableFuture<?>[]::new));
            CompletableFuture<Long> predecessor =
                    lastStartByTime.getOrDefault(step.atSeconds(), CompletableFuture.completedFuture(0L));
            CompletableFuture<Long> delayOrigin =
                    startByStepId.getOrDefault(step.afterStep(), CompletableFuture.completedFuture(0L));
            var _ = completions.submit(() -> {
                waitUntilDue(step);
                prerequisites.get();
                predecessor.get();
                sleepUntil(delayOrigin.get() + toMicros(step.delayMillis() / 1000));
                Runnable startedCallback = () -> started.complete(ReferenceClock.getMicros());
                executor.runStep(step, stepIndex, startedCallback);
                startedCallback.run();
                return true;
            });
            if (step.stepId() != null) {
                startByStepId.put(step.stepId(), started);
            }
            if (step.saveAs() != null) {
                startBySavedName.put(step.saveAs(), started);
            }
            if (step.trigger() == null && step.afterStep() == null) {
                lastStartByTime.put(step.atSeconds(), started);
            }
        }
    }

    private void waitUntilDue(Step step) throws InterruptedException {
        long dueMicros = startMicros + toMicros(step.atSeconds());
        if (step.trigger() != null) {
            sleepUntil(dueMicros - TRIGGER_LEAD_MICROS);
            executor.waitForTrigger(step, step.trigger(), dueMicros);
        }
        sleepUntil(dueMicros);
    }
}
