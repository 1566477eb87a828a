package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** A scenario value: a number, a uniform pair {@code [low, high]} or a log-normal {@code {median, p99}}. */
public sealed interface Distribution {
    double drawValue(RandomGenerator random);

    /** Returns the greatest lower bound of the values. */
    double getMinimum();

    static Distribution ofConstant(double value) {
        return new Uniform(value, value);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Distribution parseNode(JsonNode node) {
        if (node.isNumber()) {
            return ofConstant(node.doubleValue());
        }
        if (node.size() == 2 && node.path(0).isNumber() && node.path(1).isNumber()) {
            return new Uniform(node.path(0).doubleValue(), node.path(1).doubleValue());
        }
        if (node.size() == 2
                && node.path("median").isNumber()
                && node.path("p99").isNumber()) {
            return new LogNormal(
                    node.path("median").doubleValue(), node.path("p99").doubleValue());
        }
        throw new IllegalArgumentException("Expected a number, [low, high] or {median, p99}, but found " + node);
    }

    record Uniform(double low, double high) implements Distribution {
        public Uniform {
            checkArgument(low <= high, "low=%s must not exceed high=%s", low, high);
        }

        @Override
        public double drawValue(RandomGenerator random) {
            return low + (high - low) * random.nextDouble();
        }

        @Override
        public double getMinimum() {
            return low;
        }

        @JsonValue
        List<Double> getBounds() {
            return List.of(low, high);
        }
    }

    record LogNormal(double median, double p99) implements Distribution {
        private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

        public LogNormal {
            checkArgument(median > 0 && p99 >= median, "Expected 0 < median=%s <= p99=%s", median, p99);
        }

        @Override
        public double drawValue(RandomGenerator random) {
            return median * Math.pow(p99 / median, random.nextGaussian() / STANDARD_NORMAL_P99);
        }

        @JsonIgnore
        @Override
        public double getMinimum() {
            return 0;
        }
    }
}
