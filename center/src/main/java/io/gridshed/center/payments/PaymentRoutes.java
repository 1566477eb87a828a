package io.gridshed.center.payments;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.PaymentItem;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.payments.LostRuns;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;

/** The routes of rates, payment runs and earnings. */
public final class PaymentRoutes {
    private static final long MAX_OVERPAYMENTS_BYTES = 1L << 30;

    private PaymentRoutes() {}

    public static List<Route> createRoutes(PaymentService payments) {
        return List.of(
                Route.defineRoute(
                                "POST", ProgramRate.PATH, Permission.ADMINISTER, "Set a program's rate from a date on")
                        .acceptJson(ProgramRate.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> payments.putRate(
                                        Caller.fromRequest(request), request.readJson(ProgramRate.class))),
                Route.defineRoute("GET", ProgramRate.PATH, Permission.READ_EVENTS, "List the rates of all programs")
                        .respondWithPage(ProgramRate.class, request -> payments.listRates(request.getPageRequest())),
                Route.defineRoute(
                                "POST",
                                PaymentRun.LIST_PATH,
                                Permission.RUN_PAYMENTS,
                                "Start a payment run, which supersedes an unapproved one")
                        .acceptJson(PaymentRunRequest.class)
                        .respondWithJson(
                                PaymentRun.class,
                                request -> payments.startRun(
                                        Caller.fromRequest(request), request.readJson(PaymentRunRequest.class))),
                Route.defineRoute(
                                "GET", PaymentRun.LIST_PATH, Permission.RUN_PAYMENTS, "List payment runs, newest first")
                        .respondWithPage(PaymentRun.class, request -> payments.listRuns(request.getPageRequest())),
                Route.defineRoute("GET", PaymentRun.PATH, Permission.RUN_PAYMENTS, "Read a payment run")
                        .respondWithJson(PaymentRun.class, request -> payments.getRun(getRunNumber(request))),
                Route.defineRoute(
                                "GET",
                                PaymentRun.ITEMS_PATH,
                                Permission.RUN_PAYMENTS,
                                "List a run's totals by event and season")
                        .respondWithPage(
                                PaymentItem.class,
                                request -> payments.listItems(getRunNumber(request), request.getPageRequest())),
                Route.defineRoute(
                                "POST", PaymentRun.APPROVAL_PATH, Permission.APPROVE_PAYMENTS, "Approve a payment run")
                        .addQueryParameter(
                                "lost_runs",
                                "Required for the first approval after a restore that may have lost runs: none, or offset if the caller subtracts what billing has received.")
                        .respondWithJson(
                                PaymentRun.class,
                                request -> payments.approveRun(
                                        Caller.fromRequest(request), getRunNumber(request), parseLostRuns(request))),
                Route.defineRoute(
                                "POST",
                                PaymentRun.OVERPAYMENTS_PATH,
                                Permission.APPROVE_PAYMENTS,
                                "Before an approval, state what lost runs have paid for lost events, so that no season credit is paid again")
                        .addQueryParameter(
                                "billed_to", "The lost runs cover only events that start before this time. Required.")
                        .acceptStream(MediaTypes.CSV, MAX_OVERPAYMENTS_BYTES)
                        .respondWithJson(
                                PaymentRun.class,
                                request -> payments.keepOverpayments(
                                        getRunNumber(request), parseBilledTo(request), request.openBody())),
                Route.defineRoute(
                                "GET",
                                PaymentRun.BILLING_PATH,
                                Permission.RUN_PAYMENTS,
                                "Export an approved run's amounts for billing")
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> payments.exportBilling(getRunNumber(request), output)),
                Route.defineRoute("GET", PaymentRun.LINES_PATH, Permission.RUN_PAYMENTS, "Export a run's ledger lines")
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> payments.exportLines(getRunNumber(request), output)),
                Route.defineRoute(
                                "GET",
                                HomeEarnings.PATH,
                                Permission.READ_EARNINGS,
                                "Read what a home has earned, and why")
                        .addQueryParameter("account_id", "Only the lines of this occupant.")
                        .respondWithJson(
                                HomeEarnings.class,
                                request -> payments.getEarnings(
                                        Checks.normalizeName(request.getPathParameter("home_id")),
                                        request.findQueryParameter("account_id").orElse(null))));
    }

    private static LostRuns parseLostRuns(Request request) {
        String value = request.findQueryParameter("lost_runs").orElse("");
        return switch (value) {
            case "" -> LostRuns.LOST_RUNS_UNSTATED;
            case "none" -> LostRuns.LOST_RUNS_NONE;
            case "offset" -> LostRuns.LOST_RUNS_OFFSET;
            default -> throw new InvalidInputException("lost_runs=" + value + " must be none or offset");
        };
    }

    private static Instant parseBilledTo(Request request) {
        String value = request.findQueryParameter("billed_to").orElse("");
        try {
            Instant billedTo = Instant.parse(value);
            Checks.checkTime("billed_to", billedTo);
            return billedTo;
        } catch (DateTimeParseException e) {
            throw new InvalidInputException("billed_to=" + value + " must be a time such as 2027-08-01T00:00:00Z");
        }
    }

    private static long getRunNumber(Request request) {
        return request.getIntegerPathParameter("run", 1, Integer.MAX_VALUE);
    }
}
