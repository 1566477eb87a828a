package io.gridshed.simulator.deterministic.model;

import com.google.common.collect.Iterables;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.simulator.check.Promise;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The parts of the model, and the curtailments that are compared with them at the end of a run. */
public final class ReferenceModel {
    public final RegistryModel registry = new RegistryModel();
    public final EventModel events = new EventModel();
    public final ExemptionModel exemptions = new ExemptionModel(registry);
    public final ReadingModel readings = new ReadingModel(registry);
    public final OverrunModel overruns = new OverrunModel();
    public final ResultModel results;

    /** The events for which a second person's approval or an override has been sent. */
    public final Set<String> approvedEventIds = new HashSet<>();

    private final ModelReport report;
    private final List<Curtailment> transmissions = new ArrayList<>();
    private final List<Curtailment> applications = new ArrayList<>();
    private final List<Curtailment> contacts = new ArrayList<>();

    public ReferenceModel(ModelReport report) {
        this.report = report;
        results = new ResultModel(events, readings, overruns, report);
    }

    public void addTransmission(Curtailment curtailment) {
        transmissions.add(curtailment);
    }

    public void addApplication(Curtailment curtailment) {
        applications.add(curtailment);
    }

    /** Records that a device still holds {@code curtailment} after its region has redirected a request sent at that time. */
    public void addRedirect(Curtailment curtailment) {
        contacts.add(curtailment);
    }

    public void checkCurtailments() {
        for (Curtailment contact : contacts) {
            report.checkCase(Promise.P4, false, () -> contact + " was not released before the redirect");
        }
        for (Curtailment curtailment : transmissions) {
            long cancelMicros = events.findCancelMicros(curtailment.eventId(), curtailment.region());
            report.checkCase(
                    Promise.P4,
                    curtailment.timeMicros() <= cancelMicros,
                    () -> curtailment + " follows the cancel at time_us=" + cancelMicros);
        }
        for (Curtailment curtailment : Iterables.concat(transmissions, applications)) {
            Optional<ExemptionRequest> exemption = exemptions.findViolatedExemption(curtailment);
            report.checkCase(
                    Promise.P6, exemption.isEmpty(), () -> curtailment + " violates " + exemption.orElseThrow());
        }
    }
}
