package io.gridshed.center.routes;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.gridshed.center.CenterServices;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Forecast;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.WeatherImportReport;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import java.util.List;

/** The routes of weather and forecasts. */
final class ForecastRoutes {
    private static final long MAX_WEATHER_FILE_BYTES = 64 << 20;
    private static final long DEFAULT_DURATION_S = 3600;
    private static final long MIN_DURATION_S = 60;
    private static final long MAX_DURATION_S = 86_400;

    private ForecastRoutes() {}

    static List<Route> createRoutes(CenterServices services) {
        return List.of(
                FileUpload.defineRoute(
                                WeatherImportReport.PATH,
                                Permission.WRITE_WEATHER,
                                "Import observed and forecast temperatures from a CSV file",
                                MAX_WEATHER_FILE_BYTES)
                        .respondWithJson(
                                WeatherImportReport.class,
                                request -> services.forecasts()
                                        .importWeather(FileUpload.fromRequest(request, services.mappings()))),
                Route.defineRoute(
                                "GET",
                                Forecast.PATH,
                                Permission.PREVIEW_EVENTS,
                                "Forecast the capacity for each of the next 48 hours")
                        .addQueryParameter("region", "Only these regions, separated by commas.")
                        .addQueryParameter("device_type", "Only these device types, separated by commas.")
                        .addQueryParameter("duration_s", "The event's length, from 60 to 86400 (default: 3600).")
                        .addQueryParameter("priority", "The event's priority (default: 50).")
                        .respondWithJson(
                                Forecast.class,
                                request -> services.forecasts()
                                        .forecastCapacity(
                                                parseScope(request),
                                                request.findIntegerQueryParameter(
                                                                "duration_s", MIN_DURATION_S, MAX_DURATION_S)
                                                        .orElse(DEFAULT_DURATION_S),
                                                request.findIntegerQueryParameter("priority", 0, 100)
                                                        .map(Math::toIntExact)
                                                        .orElse(EventRequest.DEFAULT_PRIORITY))));
    }

    private static Scope parseScope(Request request) {
        List<String> regions = listValues(request, "region");
        List<DeviceType> types = listValues(request, "device_type").stream()
                .map(name -> DeviceType.findByName(name)
                        .orElseThrow(() -> new InvalidInputException("device_type='%s' is not one of %s"
                                .formatted(name, Lists.transform(DeviceType.ALL, DeviceType::getExternalName)))))
                .toList();
        return new Scope(regions.isEmpty() ? null : regions, null, null, types.isEmpty() ? null : types);
    }

    private static List<String> listValues(Request request, String name) {
        return request.getQueryParameters(name).stream()
                .flatMap(Splitter.on(',').trimResults()::splitToStream)
                .distinct()
                .toList();
    }
}
